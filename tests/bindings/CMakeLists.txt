# The C API and the Python package, on one real cluster. Python cannot load a sanitized library.
if(CANOPY_SANITIZERS)
  return()
endif()
add_test(NAME Bindings COMMAND pytest-3 -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_property(TEST Bindings PROPERTY ENVIRONMENT
             CANOPY_PROGRAM=$<TARGET_FILE:canopy> PYTHONPATH=${PROJECT_SOURCE_DIR}/python
             LD_LIBRARY_PATH=$<TARGET_FILE_DIR:canopy_shared>
             LIBRARY_PATH=$<TARGET_FILE_DIR:canopy_shared> CPATH=${PROJECT_SOURCE_DIR}/include)
set_tests_properties(Bindings PROPERTIES LABELS cluster PROCESSORS 2)
