# What `cmake --install` and `cpack` deliver, beside the client library that src/client/capi installs.
include(GNUInstallDirs)

# Builds just what is installed.
add_custom_target(product)
add_dependencies(product meshtime meshtimed meshtime-lab meshtime_shared)

install(TARGETS meshtime meshtimed meshtime-http meshtime-outlet meshtime-lab)
install(PROGRAMS ${PROJECT_SOURCE_DIR}/examples/to_mqtt.py TYPE BIN RENAME meshtime-mqtt)
install(PROGRAMS meshtime-verifier TYPE BIN)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/verifier ${PROJECT_SOURCE_DIR}/scenarios
        DESTINATION ${CMAKE_INSTALL_DATADIR}/meshtime PATTERN __pycache__ EXCLUDE)
install(FILES meshtimed.service meshtimed-sleep.service DESTINATION lib/systemd/system)
install(FILES ${PROJECT_SOURCE_DIR}/apps/daemon/meshtimed.toml hardware-timestamps.conf chrony.conf alerts.yml
              chrony-sockets.conf
        DESTINATION ${CMAKE_INSTALL_DATADIR}/meshtime)
install(PROGRAMS setup-host DESTINATION ${CMAKE_INSTALL_DATADIR}/meshtime)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/images TYPE DOC)
install(CODE "
  get_filename_component(doc \"${CMAKE_INSTALL_DOCDIR}\" ABSOLUTE BASE_DIR \"\${CMAKE_INSTALL_PREFIX}\")
  get_filename_component(man \"${CMAKE_INSTALL_MANDIR}\" ABSOLUTE BASE_DIR \"\${CMAKE_INSTALL_PREFIX}\")
  execute_process(COMMAND_ERROR_IS_FATAL ANY COMMAND python3 \"${CMAKE_CURRENT_SOURCE_DIR}/manual.py\"
                  \"$<TARGET_FILE_DIR:meshtime>\" \"\$ENV{DESTDIR}\${doc}\" \"\$ENV{DESTDIR}\${man}\")")
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples DESTINATION ${CMAKE_INSTALL_DOCDIR}
        PATTERN CMakeLists.txt EXCLUDE PATTERN __pycache__ EXCLUDE)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The meshtime project" CACHE STRING "The package's Maintainer field")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "masterless time service with proven bounds and signed stamps")
set(CPACK_PACKAGE_DESCRIPTION
    "Devices on a mesh agree on the time with no master, and stamp events with a\nbound that a stranger can check. Holds the daemon, the command, the library,\nthe lab, the MQTT bridge and a second verifier.")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "passwd, tzdata")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "python3, python3-cbor2, python3-nacl, python3-paho-mqtt")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA CONFIGURE_DEPENDS debian/*)
include(CPack)
