// audit_bend FILE COUNT: bends software clocks as standard input says, and answers each line.
//   INDEX rate PPM | INDEX wall|counter|witness|all NS | INDEX suspend NS | INDEX reboot 0

#include <cstdlib>
#include <iostream>
#include <map>
#include <string>

#include "platform/clock/software_clocks.h"

int main(int argc, char** argv) try {
  if (argc != 3) return 2;
  auto clocks = sc::SoftwareClocks::open_or_create(argv[1], std::stoul(argv[2]));
  if (!clocks) {
    std::cerr << clocks.error() << '\n';
    return 1;
  }
  const std::map<std::string, sc::Hand> hands{{"wall", sc::Hand::wall},
                                              {"counter", sc::Hand::counter},
                                              {"witness", sc::Hand::witness},
                                              {"all", sc::Hand::all}};
  size_t index = 0;
  std::string verb;
  int64_t amount = 0;
  while (std::cin >> index >> verb >> amount) {
    if (verb == "rate") {
      clocks->set_rate(index, static_cast<double>(amount));
    } else if (verb == "suspend") {
      clocks->suspend(index, sc::Duration{amount});
    } else if (verb == "reboot") {
      clocks->reboot(index);
    } else {
      clocks->jump(index, hands.at(verb), sc::Duration{amount});
    }
    std::cout << "done\n" << std::flush;
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
