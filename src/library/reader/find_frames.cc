// The library that packages carry has a private unwinder, which finds frames by the program's
// PT_GNU_EH_FRAME. `gcc -static` makes none, and tells only the program's own unwinder of the
// frames. So that one is asked next. CMakeLists.txt binds these three names.

extern "C" {

const void* find_privately(void* address, void* bases) asm("__real__Unwind_Find_FDE");
[[gnu::weak, gnu::visibility("default")]] const void* sc_programs_find_fde(void* address,
                                                                           void* bases);
const void* find_frame(void* address, void* bases) asm("__wrap__Unwind_Find_FDE");

const void* find_frame(void* address, void* bases) {
  const void* found = find_privately(address, bases);
  return found == nullptr && sc_programs_find_fde != nullptr ? sc_programs_find_fde(address, bases)
                                                             : found;
}

}  // extern "C"
