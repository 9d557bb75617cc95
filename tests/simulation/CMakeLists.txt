# The simulator library, and simulation_test from every *_test.cc.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
set(test_sources ${sources})
list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
list(FILTER sources EXCLUDE REGEX "_(test|main)\\.cc$")
if(CANOPY_SANITIZERS STREQUAL thread)
  # The simulator has one thread. Only the mount's and the importer's code can start another.
  foreach(source ${test_sources})
    file(STRINGS ${source} includes REGEX "^#include \"(fuse/|import/|simulation/(.*mount|recovery))")
    if(NOT includes)
      list(REMOVE_ITEM test_sources ${source})
    endif()
  endforeach()
endif()

add_library(canopy_simulation STATIC ${sources})
target_link_libraries(canopy_simulation PUBLIC canopy_server canopy_controller canopy_bench canopy_fuse)

add_executable(simulation_test ${test_sources})
target_link_libraries(simulation_test canopy_simulation canopy_import GTest::gmock GTest::gtest_main)
target_compile_definitions(simulation_test
                           PRIVATE CANOPY_SIMULATOR_PATH="$<TARGET_FILE:canopy_simulator>")
add_dependencies(simulation_test canopy_simulator)
discover_tests(simulation_test)

# The data sets of stored_cluster_test.cc, and the program that writes a new one.
file(GLOB archives CONFIGURE_DEPENDS ../data/*.tar.xz)
foreach(archive ${archives})
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/data)
endforeach()
set_source_files_properties(
  stored_cluster_test.cc
  PROPERTIES COMPILE_DEFINITIONS CANOPY_STORED_DATA_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/data")
add_executable(canopy_stored_cluster stored_cluster_main.cc)
target_link_libraries(canopy_stored_cluster canopy_simulation)

add_executable(canopy_simulated_replay replay_main.cc)
target_link_libraries(canopy_simulated_replay canopy_simulation canopy_allocator)

add_executable(canopy_simulated_sessions sessions_main.cc)
target_link_libraries(canopy_simulated_sessions canopy_simulation canopy_allocator)

add_executable(canopy_simulator simulator_main.cc)
target_link_libraries(canopy_simulator canopy_simulation)
if(CANOPY_SANITIZERS STREQUAL thread)
  return()
endif()
# Separate tests, so that CTest runs them in parallel.
set(seeds_per_test 250)
if(CANOPY_SANITIZERS)
  set(seeds_per_test 20)
endif()
foreach(first_seed RANGE 1 2000 250)
  math(EXPR last_seed "${first_seed} + ${seeds_per_test} - 1")
  add_test(NAME RandomSimulation.Seeds${first_seed}To${last_seed}
           COMMAND canopy_simulator --seeds ${first_seed}..${last_seed} --jobs 1)
endforeach()
if(NOT CANOPY_SANITIZERS)
  add_test(NAME RandomSimulation.CongestedSeeds1To40
           COMMAND canopy_simulator --congested --seeds 1..40 --jobs 1)
  add_test(NAME RandomSimulation.RecoverySeeds1To60
           COMMAND canopy_simulator --recovery --seeds 1..60 --jobs 1)
  add_test(NAME RandomSimulation.FeatureSeeds1To40
           COMMAND canopy_simulator --features --seeds 1..40 --jobs 1)
  add_test(NAME RandomSimulation.FeatureRecoverySeeds1To20
           COMMAND canopy_simulator --features --recovery --seeds 1..20 --jobs 1)
  add_test(NAME RandomSimulation.SeveralShardsSeeds1To30
           COMMAND canopy_simulator --several-shards --seeds 1..30 --jobs 1)
  add_test(NAME RandomSimulation.SeveralShardsRecoverySeeds1To10
           COMMAND canopy_simulator --several-shards --recovery --seeds 1..10 --jobs 1)
endif()
