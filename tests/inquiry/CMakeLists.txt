# The inquiry on a simulated accident.
meshtime_tests(accident mt_inquest mt_sim mt_liar)
