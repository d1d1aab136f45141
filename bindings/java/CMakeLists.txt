# java/spanclock.jar, and its native part lib/libspanclock_jni.so.
find_package(Java 17 REQUIRED COMPONENTS Development)
include(UseJava)
file(REAL_PATH ${Java_JAVAC_EXECUTABLE} javac)
cmake_path(SET JAVA_HOME NORMALIZE ${javac}/../..)
find_package(JNI REQUIRED COMPONENTS JVM)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/main/java/*.java)
set(CMAKE_JAVA_COMPILE_FLAGS --release 17 -Xlint:all)
add_jar(spanclock_jar ${sources} OUTPUT_NAME spanclock OUTPUT_DIR ${PROJECT_BINARY_DIR}/java)
configure_file(pom.xml ${PROJECT_BINARY_DIR}/java/pom.xml COPYONLY)

add_library(spanclock_jni MODULE src/main/c/native.c)
target_link_libraries(spanclock_jni PRIVATE spanclock JNI::JNI)
target_compile_options(spanclock_jni PRIVATE -fno-plt)
set_target_properties(spanclock_jni PROPERTIES BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH $ORIGIN)

# Only by `cmake --install build --component java`.
include(GNUInstallDirs)
install(TARGETS spanclock_jni DESTINATION ${CMAKE_INSTALL_LIBDIR} COMPONENT java EXCLUDE_FROM_ALL)
install(FILES ${PROJECT_BINARY_DIR}/java/spanclock.jar TYPE DATA RENAME java/spanclock.jar
        COMPONENT java EXCLUDE_FROM_ALL)
install(FILES pom.xml TYPE DATA RENAME spanclock/pom.xml COMPONENT java EXCLUDE_FROM_ALL)
