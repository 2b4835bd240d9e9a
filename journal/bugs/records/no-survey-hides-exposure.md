# With no survey, exposure was not reported

Found by an independent reader of the journal and the manual (a model).

## How it showed

A fall on 20 took stamps over 90 s old, whose issuers showed nothing exposed. The lab gave every mine a perfect survey.

## Cause

Only `get` asked whether a far copy's way was surveyed. Reports and the holders' duty each had a rule of their own.

## Fix

`Safety::exposed` is the one rule, and an unsurveyed way proves nothing. Scenarios have `surveyed`.

## Test

`tests/bugs/suspects/no_survey_hides_exposure.py`.

`records/every_survey_tells_the_truth.py` simulates a drive with no survey, and with half of one.

Still open, as R521: among unsurveyed junctions the exposure is reported, but the copies can still lie within one fall. `records/unsurveyed_loop_gets_clear.toml` shows it. [The option that would cover junctions](../../records/proving-where-a-far-holder-lies.md) was not built.

## Cost

An unsurveyed mine of over 20 devices, with fewer than two archives, is unhealthy. The holders of a lost issuer there send all its entries on.
