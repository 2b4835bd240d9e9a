meshtime_library(sweep mt_sim mt_liar)
# The longest run by themselves, beside the rest.
if(MESHTIME_TESTS)
  add_test(NAME sweep_seeds COMMAND sweep_test --gtest_filter=Sweep.FixedSeeds*)
  add_test(NAME sweep_channels COMMAND sweep_test --gtest_filter=Sweep.MinesWithChannels*:Sweep.OpenSeeds*)
  add_test(NAME sweep_hunt COMMAND sweep_test --gtest_filter=Hunt.NoLiar*)
  set_property(TEST sweep APPEND PROPERTY ENVIRONMENT
    "GTEST_FILTER=-Sweep.FixedSeeds*:Sweep.MinesWithChannels*:Sweep.OpenSeeds*:Hunt.NoLiar*")
  set_tests_properties(sweep sweep_seeds sweep_channels sweep_hunt PROPERTIES COST 300)
endif()
