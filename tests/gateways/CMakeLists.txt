# Whole devices with gateways, in the simulator.
set(split_tests ON)
meshtime_tests(surface mt_sim mt_liar mt_monitor)
