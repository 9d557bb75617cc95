# The helper program of scripts/series, and the tests of both.
add_executable(canopy_probe echo.cc pause_monitor.cc probe_main.cc)
target_link_libraries(canopy_probe canopy_bench)

if(NOT CANOPY_SANITIZERS)
  add_test(NAME Series COMMAND pytest-3 -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
  set_property(TEST Series PROPERTY ENVIRONMENT CANOPY_PROGRAM=$<TARGET_FILE:canopy>
                                    PYTHONPATH=${PROJECT_SOURCE_DIR}/scripts/series)
  set_tests_properties(Series PROPERTIES LABELS cluster PROCESSORS 2)
endif()
