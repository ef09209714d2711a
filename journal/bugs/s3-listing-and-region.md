# Any XML passed for an empty bucket

An independent model tester found two faults by reading the S3 library.

- It decodes any XML with status 200 as the last page of a listing. A proxy's page or a wrong endpoint therefore let empty voters form a cluster, and could cut short the listing of a restore.
  The transport now requires the root element `ListBucketResult`. `TestOnlyABucketListingProvesThatNoKeyFollows` shows it.
- It sends the requests for an Amazon region that it does not know to `us-east-1`. `--archive` with such a region is now refused at the start, without a request. `TestUnknownAmazonRegionIsRefused` shows it.

**Cost.** Each page of a listing is parsed twice.
