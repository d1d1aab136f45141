# java/spanclock.jar, which carries its native part, lib/libspanclock_jni.so.
find_package(Java 17 REQUIRED COMPONENTS Development)
include(UseJava)
file(REAL_PATH ${Java_JAVAC_EXECUTABLE} javac)
cmake_path(SET JAVA_HOME NORMALIZE ${javac}/../..)
find_package(JNI REQUIRED COMPONENTS JVM)

add_library(spanclock_jni MODULE src/main/c/native.c)
target_link_libraries(spanclock_jni PRIVATE spanclock_carried JNI::JNI)
target_compile_options(spanclock_jni PRIVATE -fno-plt)
target_link_options(spanclock_jni PRIVATE -s LINKER:--exclude-libs,ALL,--gc-sections,-z,nodelete)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/main/java/*.java)
set(CMAKE_JAVA_COMPILE_FLAGS --release 17 -Xlint:all)
add_jar(spanclock_classes SOURCES ${sources}
        RESOURCES NAMESPACE META-INF ${PROJECT_SOURCE_DIR}/LICENSE ${PROJECT_SOURCE_DIR}/NOTICE)
get_target_property(classes spanclock_classes JAR_FILE)
set(jar ${PROJECT_BINARY_DIR}/java/spanclock.jar)
add_custom_command(OUTPUT ${jar} DEPENDS spanclock_classes ${classes} spanclock_jni
  COMMAND ${CMAKE_COMMAND} -E copy ${classes} ${jar}
  COMMAND ${Java_JAR_EXECUTABLE} uf ${jar} -C $<TARGET_FILE_DIR:spanclock_jni> libspanclock_jni.so)
add_custom_target(spanclock_jar ALL DEPENDS ${jar})
configure_file(pom.xml ${PROJECT_BINARY_DIR}/java/pom.xml COPYONLY)

# Only by `cmake --install build --component java`.
include(GNUInstallDirs)
install(TARGETS spanclock_jni DESTINATION ${CMAKE_INSTALL_LIBDIR} COMPONENT java EXCLUDE_FROM_ALL)
install(FILES ${PROJECT_BINARY_DIR}/java/spanclock.jar TYPE DATA RENAME java/spanclock.jar
        COMPONENT java EXCLUDE_FROM_ALL)
install(FILES pom.xml TYPE DATA RENAME spanclock/pom.xml COMPONENT java EXCLUDE_FROM_ALL)
