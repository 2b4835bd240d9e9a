# libmeshtime.so, its headers, the Python client, and what lets other builds find them.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

add_library(meshtime_shared SHARED answers.cpp bridge.cpp instruments.cpp sleep.cpp stamps.cpp)
add_library(meshtime::meshtime ALIAS meshtime_shared)
meshtime_configure(meshtime_shared PRIVATE)
target_link_libraries(meshtime_shared PRIVATE mt_client mt_record mt_utc)
target_include_directories(meshtime_shared PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_options(meshtime_shared PRIVATE
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map LINKER:--as-needed LINKER:--gc-sections)
set_target_properties(meshtime_shared PROPERTIES
  OUTPUT_NAME meshtime EXPORT_NAME meshtime VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

file(RELATIVE_PATH pc_to_include ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(meshtime.pc.in meshtime.pc @ONLY)
write_basic_package_version_file(meshtimeConfigVersion.cmake COMPATIBILITY SameMajorVersion)

install(TARGETS meshtime_shared EXPORT meshtime LIBRARY COMPONENT library NAMELINK_COMPONENT library)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/meshtime TYPE INCLUDE COMPONENT library)
install(EXPORT meshtime FILE meshtimeConfig.cmake NAMESPACE meshtime::
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/meshtime COMPONENT library)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/meshtimeConfigVersion.cmake
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/meshtime COMPONENT library)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/meshtime.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT library)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/python/meshtime DESTINATION lib/python3/dist-packages COMPONENT library
        PATTERN __pycache__ EXCLUDE)
