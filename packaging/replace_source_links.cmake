# journal/ and spec/ are not installed, so the installed pages name their files instead of linking.
file(GLOB pages $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/doc/canopy/docs/*.md)
foreach(page ${pages})
  file(READ ${page} text)
  string(REGEX REPLACE "\\[([^][]*)\\]\\(\\.\\./((journal|spec)/[^)]*)\\)" "\\1 (`\\2` in the sources)" text
                       "${text}")
  file(WRITE ${page} "${text}")
endforeach()
