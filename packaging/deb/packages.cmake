# The Debian packages. Each gets a file for `cpack --config` in package/ of the build folder.
set(CPACK_PACKAGE_CONTACT "The Spanclock project <spanclock@packager.invalid>"
    CACHE STRING "The Debian packages' maintainer")
set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
string(TIMESTAMP today "%a, %d %b %Y 00:00:00 +0000" UTC)

# debian_package(NAME DESCRIPTION COMPONENTS ... [DAEMONS ...] [FIELD TEXT]...)
# Each FIELD is one of the control file. A component's COMPONENT.overrides is for lintian.
function(debian_package name description)
  cmake_parse_arguments(PARSE_ARGV 2 CPACK_DEBIAN_PACKAGE ""
                        "SECTION;DEPENDS;RECOMMENDS;SUGGESTS;PROVIDES;CONFLICTS;REPLACES"
                        "COMPONENTS;DAEMONS")
  set(folder ${PROJECT_BINARY_DIR}/package/${name})
  configure_file(${here}/deb/changelog.in ${folder}/changelog @ONLY)
  configure_file(${here}/deb/copyright ${folder}/copyright COPYONLY)
  execute_process(COMMAND gzip -9nfk changelog WORKING_DIRECTORY ${folder} COMMAND_ERROR_IS_FATAL ANY)
  install(FILES ${folder}/changelog.gz ${folder}/copyright CHANGELOG.md NOTICE
          DESTINATION share/doc/${name} COMPONENT deb-${name} EXCLUDE_FROM_ALL)

  set(overrides "")
  foreach(component IN LISTS CPACK_DEBIAN_PACKAGE_COMPONENTS ITEMS deb-${name})
    list(APPEND CPACK_INSTALL_CMAKE_PROJECTS ${PROJECT_BINARY_DIR} spanclock ${component} /)
    if(EXISTS ${here}/deb/${component}.overrides)
      file(READ ${here}/deb/${component}.overrides more)
      string(APPEND overrides "${more}")
    endif()
  endforeach()
  if(overrides)
    file(WRITE ${folder}/${name} "${overrides}")
    install(FILES ${folder}/${name} DESTINATION share/lintian/overrides
            COMPONENT deb-${name} EXCLUDE_FROM_ALL)
  endif()

  if(CPACK_DEBIAN_PACKAGE_DAEMONS)
    list(JOIN CPACK_DEBIAN_PACKAGE_DAEMONS ".service " units)
    string(APPEND units .service)
    foreach(file postinst prerm postrm triggers)
      configure_file(${here}/deb/${file} ${folder}/${file} @ONLY)
      list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${folder}/${file})
    endforeach()
    set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
  endif()
  set(CPACK_PACKAGE_NAME ${name})
  set(CPACK_PACKAGE_DESCRIPTION "A fault-tolerant interval clock service.\n${description}")
  set(CPACK_MONOLITHIC_INSTALL ON)
  set(CPACK_OUTPUT_CONFIG_FILE ${folder}.cpack)
  set(CPACK_SOURCE_OUTPUT_CONFIG_FILE ${folder}/source.cmake)
  include(CPack)
endfunction()

set(system "systemd | systemd-sysusers, systemd | systemd-tmpfiles, procps")
set(host "spanclock-host (= ${PROJECT_VERSION})")

debian_package(spanclock
  "This package holds the server, the lab, the manual, and all of spanclock-host."
  COMPONENTS host full DAEMONS spanclock-server spanclock-agent spanclock-metrics
  SECTION net DEPENDS "${system}" SUGGESTS "chrony, tzdata, python3"  # for UTC, and for an example
  PROVIDES "${host}" CONFLICTS spanclock-host REPLACES spanclock-host)
debian_package(spanclock-host
  "This package holds the host agent, the command line, and the library."
  COMPONENTS host DAEMONS spanclock-agent spanclock-metrics
  SECTION net DEPENDS "${system}" CONFLICTS spanclock REPLACES spanclock)
if(TARGET spanclock_jni)
  debian_package(spanclock-java "This package holds the Java library and its native part."
    COMPONENTS java SECTION java DEPENDS "${host}" SUGGESTS java17-runtime-headless)
endif()
if(TARGET spanclock_postgres)
  execute_process(COMMAND ${PG_CONFIG} --version OUTPUT_VARIABLE postgres)
  string(REGEX MATCH [0-9]+ postgres "${postgres}")
  debian_package(postgresql-${postgres}-spanclock
    "This package holds the extension for PostgreSQL ${postgres}."
    COMPONENTS postgres SECTION database DEPENDS postgresql-${postgres} RECOMMENDS spanclock-host)
endif()
