#include "protocol/cluster/fitness.h"

namespace sc {
namespace {

struct Words {
  std::string_view name;
  std::string_view reason;
};

Words words_for(Fitness fitness) {
  switch (fitness) {
    case Fitness::sound:
      return {"sound", "it shares the distance between the sites"};
    case Fitness::recovering:
      return {"recovering", "its site lost precision that the others kept, and is slewing back"};
    case Fitness::half_connected:
      return {"half_connected", "it reaches some anchors only through others"};
    case Fitness::alone:
      return {"alone", "no other anchor of its site is pinned, and hosts need two"};
    case Fitness::trails:
      return {"trails", "its round trips are a little longer than those of its site's others"};
    case Fitness::slow_site:
      return {"slow_site", "its site's links have become slower, and the site pays for that alone"};
    case Fitness::slow:
      return {"slow", "its round trips are much longer than they should be"};
    case Fitness::cut_off:
      return {"cut_off", "it has lost its links to some anchors, and no others make up for them"};
    case Fitness::unrelated:
      return {"unrelated", "no measurement ties its clock to the others' yet"};
    case Fitness::strained:
      return {"strained",
              "it can't follow its pin; its oscillator or a change of links may be why"};
    case Fitness::runs_ahead:
      return {"runs_ahead", "its counter has jumped ahead of the others'"};
    case Fitness::contradicted:
      return {"contradicted", "its clock or a floor contradicts other anchors' measurements"};
    case Fitness::clock_fault:
      return {"clock_fault", "its clocks have just jumped or run wild"};
    case Fitness::silent:
      return {"silent", "it doesn't answer the steerer"};
    case Fitness::spare:
      return {"spare", "its site needs no more anchors"};
  }
  return {"unknown", "unknown"};
}

}  // namespace

std::string_view name_of(Fitness fitness) { return words_for(fitness).name; }
std::string_view reason_for(Fitness fitness) { return words_for(fitness).reason; }

}  // namespace sc
