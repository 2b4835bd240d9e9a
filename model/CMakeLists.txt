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
             FAILS_WITH FORGETS_PLEDGE NO_SAVING NO_MEMORY NO_HEIRS_LIMIT NO_SOLE_PARENT FIND_HAND_OVER)
  model_test(two_disks FILE leases.pml SIZE SOUND=2 FAULTY=0 GROUPS=2 APART=1 RESTARTS=1)
  model_test(closing FILE leases.pml SIZE SOUND=1 FAULTY=0 GROUPS=3 APART=2 RESTARTS=0 LEASE=4 CLOSING
             FAILS_WITH NO_LAPSE NO_TERM NO_COUNCIL NO_OTHER_PLEDGES NO_VOTE_FIRST NO_END_TO_SPAN FIND_EARLY)
  model_test(closing_quorum FILE leases.pml SIZE SOUND=3 FAULTY=1 GROUPS=2 APART=1 RESTARTS=0 LEASE=3 CLOSING
             FAILS_WITH NO_OVERLAP FIND_EARLY)
  model_test(closing_disks FILE leases.pml SIZE SOUND=1 FAULTY=0 GROUPS=2 APART=2 RESTARTS=1 LEASE=5 CLOSING LOSES_DISK
             FAILS_WITH NO_SAVING FORGETS_PLEDGE FIND_EARLY)
  model_test(council FILE council.pml SIZE SEATS=7 LIARS=2
             FAILS_WITH NO_OVERLAP NO_PROMISE NO_WAIT TRUSTS_DISK NO_GAP NO_DEADLINE NO_FRESH_COUNT NO_EARLY_DATE)
  model_test(council_in_calm FILE council.pml SIZE SEATS=9 LIARS=1 CALM)
  model_test(council_with_dead FILE council.pml SIZE SEATS=9 LIARS=1 DEAD=2 FAILS_WITH FIND_CLOSED)
  model_test(forks FILE forks.pml
             FAILS_WITH NO_MEMBERS_NAMED NO_GUARDS_NAMED NO_ONCE NO_PATIENCE NO_OWN_PAST NO_BIRTH_FIRST FIND_FORK)
  model_test(undertakings FILE undertakings.pml FAILS_WITH NO_END NO_DOUBT NO_SECOND FIND_JOINED)
  model_test(seatings FILE seatings.pml FAILS_WITH NO_WAIT NO_MEMORY FIND_LAST)
  model_test(eras FILE seatings.pml SIZE ERAS FAILS_WITH NO_WAIT NO_MEMORY)
  model_test(lines FILE lines.pml FAILS_WITH NO_LEAD_WHEN_TOLD NO_EXPIRY)
  model_test(succession FILE succession.pml FAILS_WITH REFOUND NO_TURNS NO_SHUNNING FIND_REPLACEMENT)
  model_test(rivals FILE rivals.pml FAILS_WITH INHERITS NO_MIDDLE NO_OWN_CAUSE)
  model_test(bridges FILE bridges.pml FAILS_WITH NO_EXPIRY NO_TRUE_AGE)
  model_test(calendar_edges FILE calendar_edges.pml FAILS_WITH NO_PARTING NO_FRESH_START NO_QUIET)
  model_test(founding FILE founding.pml SIZE N=9 REACH=4 FAILS_WITH OLD_RULES NO_MIDDLE NO_TURNS)
  model_test(thin_founding FILE founding.pml SIZE N=7 REACH=2 FAILS_WITH NO_SHUNNING NO_MEMORY)
endif()
