# The dashboard in Chromium: its page on prepared reports, and the whole of it on a real cluster.
add_test(NAME DashboardPage COMMAND pytest-3 -q -p no:cacheprovider
                                    ${CMAKE_CURRENT_SOURCE_DIR}/test_page.py)
add_test(NAME DashboardCluster COMMAND pytest-3 -q -p no:cacheprovider
                                       ${CMAKE_CURRENT_SOURCE_DIR}/test_cluster.py)
set_tests_properties(DashboardCluster PROPERTIES ENVIRONMENT CANOPY_PROGRAM=$<TARGET_FILE:canopy>
                                                 LABELS cluster PROCESSORS 2)
