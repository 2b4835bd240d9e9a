#include "device/evidence/v1/fix.h"

namespace meshtime::v1 {

RulerBounds evaluate(const Fix& fix) {
  meshtime::Fix plain{.view = fix.view, .at = fix.at, .baselines = fix.baselines, .pulse = fix.pulse};
  for (const Witness& witness : fix.witnesses)
    plain.witnesses.push_back({witness.statement.claim, witness.crossing, witness.rulers});
  return meshtime::evaluate(plain);
}

}  // namespace meshtime::v1
