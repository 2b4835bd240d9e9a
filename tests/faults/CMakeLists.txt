# The scenarios that once gave a wrong answer, lost a record or stopped the service.
if(MESHTIME_TESTS)
  foreach(part Liars Founders Crystals UnseenFaults Eras Records)
    string(TOLOWER ${part} name)
    add_test(NAME faults_${name}
             COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/test_faults.py ${PROJECT_BINARY_DIR}/bin ${part})
    set_tests_properties(faults_${name} PROPERTIES TIMEOUT 5000 COST 600 PROCESSORS 2)
  endforeach()
endif()
