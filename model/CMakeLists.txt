# Exhaustive searches of the protocol's models. Each must hold, and must fail without any one of its rules.
function(model_test name)
  cmake_parse_arguments(PARSE_ARGV 1 model "" "FILE" "SIZE;FAILS_WITH")
  set(check ${CMAKE_CURRENT_SOURCE_DIR}/check)
  set(file ${CMAKE_CURRENT_SOURCE_DIR}/${model_FILE})
  add_test(NAME model_${name} COMMAND ${check} holds ${file} ${model_SIZE})
  foreach(variant IN LISTS model_FAILS_WITH)
    string(TOLOWER ${variant} suffix)
    add_test(NAME model_${name}_${suffix} COMMAND ${check} fails ${file} ${model_SIZE} ${variant})
  endforeach()
endfunction()

if(MESHTIME_TESTS)
  model_test(quorum FILE leases.pml SIZE SOUND=3 FAULTY=1 GROUPS=2 APART=2 RESTARTS=0
             FAILS_WITH NO_OVERLAP NO_MARGIN NO_WAIT FIND_HAND_OVER)
  model_test(restarts FILE leases.pml SIZE SOUND=1 FAULTY=0 GROUPS=3 APART=2 RESTARTS=1
             FAILS_WITH FORGETS_PLEDGE NO_SAVING NO_MEMORY NO_HEIRS_LIMIT FIND_HAND_OVER)
  model_test(two_disks FILE leases.pml SIZE SOUND=2 FAULTY=0 GROUPS=2 APART=1 RESTARTS=1)
  model_test(lines FILE lines.pml FAILS_WITH NO_LEAD_WHEN_TOLD NO_EXPIRY)
  model_test(succession FILE succession.pml FAILS_WITH REFOUND NO_TURNS NO_SHUNNING FIND_REPLACEMENT)
  model_test(rivals FILE rivals.pml FAILS_WITH INHERITS NO_MIDDLE NO_OWN_CAUSE)
  model_test(founding FILE founding.pml SIZE N=9 REACH=4 FAILS_WITH OLD_RULES NO_MIDDLE NO_TURNS)
  model_test(thin_founding FILE founding.pml SIZE N=7 REACH=2 FAILS_WITH NO_SHUNNING NO_MEMORY)
endif()
