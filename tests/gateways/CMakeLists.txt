# Whole devices with gateways, in the simulator.
meshtime_tests(surface mt_sim mt_liar mt_monitor)
