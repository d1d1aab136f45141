# What `cmake --install` and the Debian packages hold. Every path in it is relative to the prefix.
# The component `host` is what a host needs, and `full` is the rest.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)
set(here ${CMAKE_CURRENT_LIST_DIR})
set(cmake_folder ${CMAKE_INSTALL_LIBDIR}/cmake/spanclock)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME host)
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
install(FILES ${here}/deb/copyright CHANGELOG.md TYPE DOC COMPONENT full)
install(FILES LICENSE DESTINATION ${CMAKE_INSTALL_DATADIR}/spanclock)

if(NOT SPANCLOCK_PROGRAMS)
  return()
endif()

configure_file(${here}/spanclock.1 spanclock.1 COPYONLY)
execute_process(COMMAND gzip -9nfk spanclock.1 WORKING_DIRECTORY ${PROJECT_BINARY_DIR}
                COMMAND_ERROR_IS_FATAL ANY)

function(install_programs)
  install(TARGETS ${ARGN})
  foreach(target IN LISTS ARGN)
    get_target_property(name ${target} OUTPUT_NAME)
    install(FILES ${PROJECT_BINARY_DIR}/spanclock.1.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man1
            RENAME ${name}.1.gz)
  endforeach()
endfunction()

function(install_units)
  foreach(daemon IN LISTS ARGN)
    install(FILES ${here}/systemd/${daemon}.service DESTINATION lib/systemd/system)
    install(FILES ${here}/systemd/hardening.conf DESTINATION lib/systemd/system/${daemon}.service.d)
  endforeach()
endfunction()

install_programs(spanclock_cli_main spanclock_agent_main)
install_units(spanclock-agent spanclock-metrics spanclock-ports@)
install(FILES ${here}/systemd/ports.conf DESTINATION lib/systemd/system/spanclock-agent.service.d)
# In a folder of its own, so that it takes the place of ClockBound's only where that is asked for.
install(TARGETS clockbound DESTINATION ${CMAKE_INSTALL_LIBDIR}/spanclock)
install(TARGETS clockbound3 DESTINATION ${CMAKE_INSTALL_LIBDIR}/spanclock/clockbound3)
install(FILES ${here}/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME spanclock.conf)
install(FILES ${here}/systemd/tmpfiles.conf DESTINATION lib/tmpfiles.d RENAME spanclock.conf)
install(FILES ${here}/vmclock.rules DESTINATION lib/udev/rules.d RENAME 60-spanclock.rules)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME full)
cmake_path(RELATIVE_PATH CMAKE_INSTALL_FULL_LIBDIR BASE_DIRECTORY ${CMAKE_INSTALL_FULL_BINDIR}
           OUTPUT_VARIABLE lib_from_bin)
set_target_properties(spanclock_lab_main PROPERTIES INSTALL_RPATH $ORIGIN/${lib_from_bin})
install_programs(spanclock_server_main spanclock_lab_main)
install_units(spanclock-server)
install(FILES ${here}/systemd/ports.conf DESTINATION lib/systemd/system/spanclock-server.service.d)
install(TARGETS spanclock_disk_shim spanclock_lan_shim spanclock_lab_agent
        DESTINATION ${CMAKE_INSTALL_BINDIR})  # the lab looks there
install(DIRECTORY docs/ TYPE DOC)
install(DIRECTORY examples scenarios ${here}/helm
        DESTINATION ${CMAKE_INSTALL_DATADIR}/spanclock USE_SOURCE_PERMISSIONS)
install(FILES ${here}/prometheus/alerts.yml DESTINATION ${CMAKE_INSTALL_DATADIR}/spanclock)
install(FILES ${here}/grafana/spanclock.json DESTINATION ${CMAKE_INSTALL_DATADIR}/spanclock/grafana)

include(${here}/deb/packages.cmake)
