if(CANOPY_SANITIZERS STREQUAL thread)
  return() # No target starts a thread.
endif()
file(GLOB target_sources CONFIGURE_DEPENDS *_target.cc *_targets.cc)
add_library(canopy_fuzz STATIC mutator.cc policy_tree.cc ${target_sources})
target_link_libraries(canopy_fuzz PUBLIC canopy_simulation)

add_executable(fuzz_test fuzz_test.cc)
target_link_libraries(fuzz_test canopy_fuzz GTest::gtest_main)
discover_tests(fuzz_test LABELS fuzz)

if(CANOPY_SANITIZERS MATCHES fuzzer)
  add_executable(canopy_fuzzer fuzzer_main.cc)
  target_link_libraries(canopy_fuzzer canopy_fuzz)
  target_link_options(canopy_fuzzer PRIVATE -fsanitize=fuzzer)
endif()
