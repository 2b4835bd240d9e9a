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

## Cost

An unsurveyed mine of over 20 devices, with fewer than two archives, is unhealthy. The holders of a lost issuer there send all its entries on.
