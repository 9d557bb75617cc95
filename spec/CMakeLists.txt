# One test per line of configurations.txt.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS configurations.txt)
file(STRINGS configurations.txt configurations REGEX "^[a-z]")
foreach(configuration ${configurations})
  separate_arguments(arguments UNIX_COMMAND ${configuration})
  list(POP_FRONT arguments model expected)
  list(JOIN arguments "," macros)
  add_test(NAME Spin.${model}/${macros}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${model} ${expected} ${arguments})
endforeach()
