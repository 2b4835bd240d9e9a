# meshtimed as real processes on loopback, with a feed bridge, an NTP server and chrony as its peers.
meshtime_tests(gateway mt_host)
if(TARGET gateway_test)
  add_dependencies(gateway_test meshtimed)
endif()
