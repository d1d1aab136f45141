# Each folder here is one part of the lab. None of them is linked into the product.
file(GLOB lab_parts CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(list_file IN LISTS lab_parts)
  cmake_path(GET list_file PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
