# Tests of the package and of the documents.
add_test(NAME Deployment.Links
         COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/check_links.py ${PROJECT_SOURCE_DIR})
add_test(NAME Deployment.OperationsGuide
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/operations_guide_test.sh $<TARGET_FILE:canopy>)
# COST starts it first. Its mount namespace keeps a copy of each mount that exists at its start, so
# the unmount of an earlier test would wait for its end.
set_tests_properties(Deployment.OperationsGuide PROPERTIES LABELS cluster PROCESSORS 2 COST 200
                     SKIP_RETURN_CODE 77)
if(NOT CANOPY_SANITIZERS)
  add_test(NAME Deployment.Package
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/package_test.sh ${PROJECT_BINARY_DIR})
  set_tests_properties(Deployment.Package PROPERTIES RUN_SERIAL ON)
endif()
