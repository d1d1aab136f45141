# What `cmake --install` and the Debian package hold. Every path in it is relative to the prefix.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)
set(here ${CMAKE_CURRENT_LIST_DIR})
set(cmake_folder ${CMAKE_INSTALL_LIBDIR}/cmake/spanclock)

install(TARGETS spanclock EXPORT spanclock INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/spanclock TYPE INCLUDE)
install(EXPORT spanclock NAMESPACE spanclock:: FILE spanclock-config.cmake
        DESTINATION ${cmake_folder})
write_basic_package_version_file(spanclock-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${PROJECT_BINARY_DIR}/spanclock-config-version.cmake DESTINATION ${cmake_folder})

cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_INCLUDEDIR BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}
           OUTPUT_VARIABLE include_from_lib)
configure_file(${here}/spanclock.pc.in spanclock.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/spanclock.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
install(FILES ${here}/deb/copyright CHANGELOG.md TYPE DOC)
install(FILES LICENSE DESTINATION ${CMAKE_INSTALL_DATADIR}/spanclock)

if(NOT SPANCLOCK_PROGRAMS)
  return()
endif()

set(programs spanclock_cli_main spanclock_server_main spanclock_agent_main spanclock_lab_main)
cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_LIBDIR BASE_DIRECTORY ${CMAKE_INSTALL_FULL_BINDIR}
           OUTPUT_VARIABLE lib_from_bin)
set_target_properties(spanclock_lab_main PROPERTIES INSTALL_RPATH $ORIGIN/${lib_from_bin})
install(TARGETS ${programs})
install(TARGETS spanclock_disk_shim DESTINATION ${CMAKE_INSTALL_BINDIR})  # the lab looks there
# In a folder of its own, so that it takes the place of ClockBound's only where that is asked for.
install(TARGETS clockbound DESTINATION ${CMAKE_INSTALL_LIBDIR}/spanclock)
install(TARGETS clockbound3 DESTINATION ${CMAKE_INSTALL_LIBDIR}/spanclock/clockbound3)
install(DIRECTORY docs/ TYPE DOC)
install(DIRECTORY examples scenarios
        DESTINATION ${CMAKE_INSTALL_DATADIR}/spanclock USE_SOURCE_PERMISSIONS)
install(FILES ${here}/prometheus/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/spanclock)

foreach(daemon spanclock-server spanclock-agent spanclock-metrics)
  install(FILES ${here}/systemd/${daemon}.service DESTINATION lib/systemd/system)
  install(FILES ${here}/systemd/hardening.conf DESTINATION lib/systemd/system/${daemon}.service.d)
endforeach()
install(FILES ${here}/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME spanclock.conf)
install(FILES ${here}/systemd/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME spanclock.conf)
install(FILES ${here}/vmclock.rules DESTINATION lib/udev/rules.d RENAME 60-spanclock.rules)

set(CPACK_PACKAGE_CONTACT "The Spanclock project <spanclock@packager.invalid>"
    CACHE STRING "The Debian package's maintainer")
string(TIMESTAMP today "%a, %d %b %Y 00:00:00 +0000" UTC)
configure_file(${here}/deb/changelog.in changelog @ONLY)
configure_file(${here}/spanclock.1 spanclock.1 COPYONLY)
execute_process(COMMAND gzip -9nfk changelog spanclock.1 WORKING_DIRECTORY ${PROJECT_BINARY_DIR}
                COMMAND_ERROR_IS_FATAL ANY)
install(FILES ${PROJECT_BINARY_DIR}/changelog.gz TYPE DOC)
foreach(program spanclock spanclock-server spanclock-agent spanclock-lab)
  install(FILES ${PROJECT_BINARY_DIR}/spanclock.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1
          RENAME ${program}.1.gz)
endforeach()
install(FILES ${here}/deb/lintian-overrides DESTINATION ${CMAKE_INSTALL_DATADIR}/lintian/overrides
        RENAME spanclock)
install(DIRECTORY ${here}/helm DESTINATION ${CMAKE_INSTALL_DATADIR}/spanclock)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_DESCRIPTION "A fault-tolerant interval clock service. This package holds the server, the
host agent, the command line, the lab, and the library with its headers.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS
    "systemd | systemd-sysusers, systemd | systemd-tmpfiles, procps")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "chrony, tzdata, python3")  # for UTC, and for an example
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA postinst prerm postrm triggers)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${here}/deb/)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
